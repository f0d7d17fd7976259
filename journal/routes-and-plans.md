# Routes and plans that are kept

## Problem

With a hundred servers, [a quarter of the machine](hundred-servers.md#what-is-left) went on building the relay's routes and on planning, each time from nothing. That work comes just when the cluster is late, and makes more servers late.

## Plans

`BenchmarkTheLossOfASite` plans as one survivor does when it is told of each of a site's 50 servers in turn, and then of all twice more.

| | Time | Allocated |
|---|---|---|
| Before | 3,072 ms | 5,958 MB |
| After | 86 ms | 92 MB |

Each is one run on a busy machine. Three changes share the gain, and were not timed apart:

- The servers that can take an address were listed anew for each address. They depend on five things, of which a lost site has few combinations, so each is worked out once.
- A plan keeps the plans without given servers, up to 16. Repeated reports ask for the same.
- The addresses are sorted, and counted by site, once for a view.

## Routes

The table of the cluster's own ports was nearly half of a rebuild, and changes only when an address or a node comes or goes. It is now kept otherwise.
The end of a loan moves with every renewal, and used to rebuild everything. It now replaces one entry in a copy of the table. Neither change was timed.

A new view still visits every address. That is linear, and was left.
