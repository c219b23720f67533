# A desk read another's trade in a near miss

Found by a tester of privacy and four eyes.

## How it showed

A desk's reader saw another desk's quantity and amount, in the look-up of what a wider client had sent on its account.

## Cause

The look-up chose the near miss by the sender's sub-tree.

## Fix

It goes by the viewer's, as listings did. So do advices and the answers to controls.

## Test

`DeskByNameTest.aLookUpGoesByWhoIsLookingAndNotByWhoSentIt`.
