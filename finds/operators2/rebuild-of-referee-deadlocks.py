#!/usr/bin/env python3
"""The cash root is restored and rebuilt. The keeper of its neighbours crashed in the same disaster, and is back on its own disk.
Does the rebuild end, and are the neighbours, which never stopped, told the truth? (K7, K6, EP1)

The control leaves the keeper running.
"""
import kit


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    backup = net.backup("reserve")
    net.sell("alder", "birch", "t1")
    net.kill("reserve")
    if not control:
        keeper = net.dir / "keepers/local-keeper"
        net.signal(keeper / "keeper.pid")
        net.launch(keeper)
    net.restore("reserve", backup)
    net.start_replicas("reserve")
    rebuilt = net.rebuild("reserve", 60)
    if rebuilt.returncode == 0:
        return False, "the cash root is rebuilt"
    kit.need("is being rebuilt" in rebuilt.stdout, "the rebuild did not begin")
    net.cli("next-step", "--ledger", "reserve")
    advice = net.cli("next-step", "--ledger", "csd").stdout
    return "csd has restarted" in advice, "the rebuild waits for its neighbours, which wait for it: " + advice.splitlines()[0]


kit.main(case)
