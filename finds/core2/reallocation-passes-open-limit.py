#!/usr/bin/env python3
"""L12, B2, T7: work past the limit of open instructions is refused, and every outcome comes by its deadline. No fault, and the default limit.

Sales are instructed on one account, and then each is allocated to 1,000 funds. They are never released, so they expire.
One plain sale, with a deadline a second later, shows when outcomes come. In the control they are instructed as blocks."""

import os
import time

from kit import ISIN, USD, Net, flat, leg, main, need, say, sleep_until, stamp

COUNT, FUNDS, LIMIT = int(os.environ.get("COUNT", 2400)), [f"f{n}" for n in range(1000)], 200_000


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder"), pack=1, settings={"limits": {"memoryMib": 900}}) as net:
        net.fund("alder", ISIN, {"main": 10**9})
        net.open("alder", *FUNDS)
        deadline = time.time() + 110
        terms = {"side": "deliver", "deadline": stamp(deadline), "hold": True}
        plain, block = (terms | leg(ISIN, shares) | leg(USD, shares) for shares in ({"main": 1000}, dict.fromkeys(FUNDS, 1)))
        net.must("alder", "instructions", plain | {"reference": "bystander", "deadline": stamp(deadline + 1)})
        if not control:
            net.batch("alder", "instructions", [plain | {"reference": f"S{n}"} for n in range(COUNT)])
        taken = 0
        for start in range(0, COUNT, 10):
            items = [block | {"reference": f"S{n}"} | ({} if control else {"reallocation": 1}) for n in range(start, start + 10)]
            taken += sum("ok" in result for result in net.must("alder", "instructions/batch", {"items": items})["results"])
        need(time.time() < deadline - 10, "the set-up was too slow")
        say(f"{taken} blocks were accepted. Each counts as 200 instructions")
        sleep_until(deadline - 7)
        status = net.outcome("alder", "bystander")["status"]
        late = time.time() - deadline - 1
        return late > 0 or taken * 200 > LIMIT + 200, f"{taken * 200} were open under a limit of {LIMIT}, and the plain sale was told `{status}` {abs(late):.1f} s {'after' if late > 0 else 'before'} its deadline"


main(case)
