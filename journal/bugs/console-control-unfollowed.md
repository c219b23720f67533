# The console lost track of a control once the user had moved on

## How it showed

With no majority, a Hold was in doubt. It acted when the majority came back, and the page later said "Hold had no effect". A Cancel or a Hold that lost to a locked attempt got no message at all.

## Cause

A control was judged only while its instruction was open in the panel, and only by the status that it had by then.

## Fix

`Controls` reads the instruction itself for as long as a control has no end, and keeps one notice up to date. A doubt ends when the revision that the control named has moved, since no copy can act after that.
A finished instruction has no revision, so the page then says that the control "no longer matters" or "did not stop it". It says "had no effect" only where the answer proves that.

## Test

`ConsoleControlsTest`, in the browser.
