# A bare ISO message of another kind was skipped in silence

## Found by

The tester of clients.

## How it showed

A wrapper held a sese.023, a `SctiesFincgInstr` and an `IntraPosMvmntInstr`, with no `Document` and no namespace. The answer was "1 accepted, 0 refused", with exit code 0.

## Cause

Without those two signs, a message was known only by a name of the form `Scties…Req`, `Advc`, `Conf` or `Rpt`. Anything else was taken for part of the wrapper.

## Fix

`Wrappers` judges each such element when it closes. One that holds no message is itself a message if it has the terms of an instruction, or both a name formed as ISO 20022's are and an ISO identifier inside. It then refuses the file. The same signs are looked for in CDATA and escaped text.

A longer list of names alone would have refused wrappers such as `SttlmInstr` and notes such as `AckReq`. Refusing all that is unknown would have refused nearly every envelope.

## Test

`Sese023Test.noMessageOfAnotherKindPassesForAWrapper`, and `aWrapperMayHaveNamesAndNotesInTheStyleOfAMessage` for what must still be read.

## Cost

This is a judgement by form, since a wrapper may hold anything. A wrapper's note with both signs, such as `<AckReq><MsgId>`, now refuses its file.

## Still open

A message with no `Document`, no namespace and a name of no usual form, such as camt.029's `RsltnOfInvstgtn`, still passes for a note of the wrapper. So does one in base64. Only ISO's whole catalogue of names could tell the first from a note. `aBareMessageWithANameOfNoUsualFormIsRefused` is expected to fail.
