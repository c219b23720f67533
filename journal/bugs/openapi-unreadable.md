# No client could be generated from openapi.json

## Found by

A check of clients and connectors. No release had it.

## How it showed

openapi-generator exited 1 with `Duplicate field 'format'`.

## Cause

Marking link positions as 64 bits gave one field its `format` twice, and the test read the file leniently.

## Fix

The second is gone.

## Test

`OpenApiTest.noObjectRepeatsAKey`.
