# One module to a package, and the old shelves

**The problem.** Seven packages spanned modules (`cli` five), so package-private meant nothing and a name did not say where a class lived.
55 names were shared by two or more classes. `-pl box` ran none of the gateway's tests. `ArchitectureTest` took all the cores for one package.

## Names

Every package is now `hearthcast.MODULE...`. The library's released names had to stay: `hearthcast.core.catalog` lay in `protocol`.

| Option | Cost |
|---|---|
| Rename it | Breaks every program that follows the library's page, for no gain to its user |
| Merge `protocol` into `core` | No import changes, but loses the boundary between formats and logic |
| **Move the catalogue into `core`** | `HomeLink` goes with it, and `common` now needs `core`, for one JSON mix-in |

`BadInput` is the one class left outside its module's package, for the same reason.

Boxes and servers both embed `AdminServer`, and neither depends on the other, which is why it sat in the library. The new `daemon` module holds
it, and the servers' half of the directory went to `server`. The gateway's tests play what the real publisher stores, so `box` has `server` as a
test dependency. The publisher's end-to-end tests need a gateway too, and so are in `box`: Maven allows no cycle.

The expected cycle of nine was an artefact of `hearthcast.core` lying in two modules. Once it was split, one cycle remained, `auth` and `transfer`,
through one constant.

## 0.2.0's shelves

A shelf was every 128th segment; it is now whole runs of 16. The box's core and the shard both had branches for the old ids, yet a box lent
nothing from them until a shard happened to order that very shelf.

| Option | Result |
|---|---|
| Tell shards of the old shelves | A viewer needs 16 boxes for one run, and every shard keeps a second index for good |
| Claim cells that are partly held | Shards count copies that do not exist, and stop filling |
| Delete them | Loses data that a release stored |
| **Reshelve whole cells at the start, and keep the rest as spares** | Only `DiskCache` knows. The core asks one question, `claimSpare` |

A box that held whole titles lends all of them at once. One that held a share p of a title's stripes has a given run whole with a chance of about
p^16, so in a large catalogue it lends next to nothing until it has been refilled, and a preheat is still needed. Its spares save that fill some
fetching.

## Size

The guess was that 89,000 lines hid much dead code. A search of the bytecode for members that nothing reads found five small methods; no option,
counter or message field was unused, and no two methods of over 15 lines were alike. The size is features: publishing is 8,300 lines and the lab
26,000. It will fall only by dropping some.
