#!/usr/bin/env python3
"""PA1, U3: with one replica's process ended and its port refusing, the other two can restart in turn. It needs PREVIOUS_RELEASE.

A replica of the cash root is down during the upgrade from 0.5.0, as the manual allows. Another then restarts. In the control the first ends after the upgrade."""

import os
import signal
import time

from kit import USD, Net, flat, main, need, say, until, within


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder"), previous=os.environ["PREVIOUS_RELEASE"]) as net:
        net.fund("alder", USD, {"main": 100})
        first, second, third = net.group("cb")
        if not control:
            third.kill()
        done = net.cli("upgrade", "--ledger", "cb", "--dir", net.folder, "--with", f'{net.program} stage --config "{net.folder}/nodes/$PROCESS/node.json"')
        say(f"the upgrade exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}")
        need("switched" in done.stderr, "the ledger did not switch")
        time.sleep(3)
        third.kill()
        time.sleep(10)

        def serves() -> bool:
            return net.call("cb", "issues", {"reference": net.reference(), "account": "issuer", "asset": USD, "amount": "1.00"}, limit=2)[0] == 201

        until(20, serves, "the two to serve")
        second.kill(signal.SIGTERM)
        second.program = net.program
        second.start()
        served = within(45, serves)
        return not served, "the cash root serves after the restart" if served else f"the cash root has served nobody for 45 s: {net.once('cb', second.replica, 'health')}"


main(case)
