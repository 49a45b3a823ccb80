# Where the manual's pages disagreed

A model that listed the promises of 0.5.0 found eighteen such places. Where two promises differ, the stronger stands, and a shortfall is a known issue. Where two descriptions differ, the code decides. All were settled by reading.

| Id | About | What stands |
|---|---|---|
| b1 | Time to credit | Two minutes, which is the stronger. [The shortfall](bugs/credit_takes_over_two_minutes.md) of up to 30 s is K140. |
| b2 | A lower cap with a dead origin | `set` waits its lease out. Only an origin without a lease must answer. |
| b3 | A dead origin's share | About 17 s |
| b4 | Who needs a lease | Each of three origins or more. Every origin needs control or most witnesses at its start. |
| b5 | A cut-off origin | It stops after 8 s if it reaches no grantor, but control is only one of three kinds |
| b6 | An old `cluster.toml` | It retires nothing. The changelog's line is about an earlier release. |
| b7 | Choice of origin | A home is sent to one with room. The shortfall is K98. |
| b8 | Upper rungs from an origin | Roots, and viewers within the bound in the relays' page |
| b9 | Catch-up | Boxes serve it. The advice against it is deleted. |
| b10 | The next programme | Never, for a player that keeps reloading: [K31](bugs/player_led_into_next_programme.md) |
| b11 | Disks | One replica that holds a commit must keep its disk. Outside that, two empty disks are noticed, and two old ones cannot be (K6). |
| b12 | A receipt | One for a grant's leases, and one for each lease after it was sent |
| b13 | Who waits for homes | `set` too |
| b14 | Exit 0 | `set` and `apply` need every server but control's, unless given `--allow-silent` |
| b15 | `prepare` | It is in the library's page |
| b16 | 7 s and 128 MB | Both stand, and their shortfalls are known issues |
| b17 | Packet size | 1,232 bytes for messages, and up to 1,450 for peers' transfers |
| b18 | Version | 0.6.0 |
