# A generated Python client throws on an answer in ISO 20022 or CSV

## Found by

A tester's script, `outside/generated-client-throws-on-iso`, at 57aff34f9.

## How it showed

`upload(format="sese024")` threw after its row had been accepted. One answer has a JSON model and other forms, and the generator keeps only the model.

## Why it is open

The generator chooses a type by operation and status alone. Each format would need a path of its own, or the JSON answers would lose their types.
