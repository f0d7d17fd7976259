# Where the time goes

## The questions

These were written before any machine was started. The main job at full size needs about 60 cores, and has never been run to its end.

1. With 36 servers in two sites 70 ms apart, 250,000 phones and 30,000 calls, how long does each phase take beside its limit, and what do the machines do meanwhile?
2. What gives way first at 1,000 set-ups a second and beyond, when a site is lost in the middle?

The smallest cluster that answers them has 36 servers of 3 cores, of which the network's tunnel takes up to one, 5 members of 4, 18 machines of 3 for the endpoints, and one that observes.
