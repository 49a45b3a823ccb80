# The whole fleet's servers

## Questions for a cluster, written before borrowing one

On one machine, three schedulers with half a region's load took 1.7 cores, and their generator three more. The fleet is 36 times that, so one machine cannot say:

1. Do one region's three schedulers, each on a machine of its own, answer within 30 ms through a kill? How many machines does its load need?
2. With 18 regions, do control and one origin keep up with all schedulers, and the ledger with all receipts? What do the schedulers cost in all?
3. After every scheduler restarts at once, when is service back?
