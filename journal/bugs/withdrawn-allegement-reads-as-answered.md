# A withdrawn allegement gets the message for an answered one

## Found by

A tester's script, `outside/withdrawn-allegement-reads-as-answered`, at 57aff34f9.

## How it showed

ISO 20022 defines a sese.029 as sent because the alleged party has instructed. A ledger sends one too if the allegement is withdrawn or lapses.

## Why it is open

The right message is a semt.020, which Tidewater does not write, and a change does not store why an allegement went. To send nothing would leave back offices with allegements that no longer exist.

## Test

`KnownFeedIssuesTest.aWithdrawnAllegementIsToldOtherwiseThanAnAnsweredOne` is expected to fail. It compares the two changes from which the messages are written.
