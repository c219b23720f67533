# Three sites, by name

**The question.** One machine's 32 cores are full at about 50,000 trades a second, and cannot put 20 ms between sites at that rate.
What rate does the full network hold by name, with keepers, in two near sites and a far one? And when the site that leads every hub is lost at that rate, is anything lost, and how soon is the p99 back within a second?

**The machines.** 2,001 replicas and 667 keepers, on 246 machines with 510 cores: 90 in each near site and 66 in the far one. Half of 216 machines
[told parties late](separate-machines.md#too-few-machines) at 82,000 a second, without keepers. Losing a site leaves 156, so fewer would not answer the question.
