#!/usr/bin/env python3
"""X1, A6: a write acts at most once, and a late copy undoes nothing. One copy of one request is held up.

`changes/start` gets no reply, and is sent again to another replica. The client later stops its changes, and the first copy then arrives.
In the control that copy never does."""

import http.client
import ssl

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    profile = net.profile("alder")
    held = http.client.HTTPSConnection(profile["addresses"][1], timeout=20,
                                       context=ssl.create_default_context(cafile=net.dir / "clients" / profile["ca_file"]))
    held.putrequest("POST", "/v1/ledgers/alder/changes/start")
    held.putheader("Authorization", "Bearer " + profile["token"])
    held.putheader("Content-Length", "2")
    held.endheaders(b"{")
    net.must("changes", "--ledger", "alder", "--start")
    net.must("changes", "--ledger", "alder", "--stop")
    kit.need(net.ask("alder", "changes")[0] == 404, "the feed should have stopped")
    if not control:
        held.send(b"}")
        kit.say(f"the late copy gets {held.getresponse().status}")
    status = net.ask("alder", "changes")[0]
    return status == 200, f"after an acknowledged stop, GET changes gives {status}"


kit.main(case)
