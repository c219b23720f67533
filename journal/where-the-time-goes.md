# Where the time goes

**The question.** The last run on separate machines stopped near 90,000 trades a second with 143 of 510 cores busy, and nobody recorded which thread or link was full.
One machine is full at 30,000, so it cannot say. What holds the full network between 90,000 and 200,000 a second, and what makes the wait long after a site is lost?

**The machines.** The target allows 512 cores, and after a site is lost two thirds of them must carry everything. So fewer would not answer the question.
