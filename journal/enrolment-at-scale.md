# Enrolling, revoking and readmitting millions of homes

## Enrolment

Followers answered 503, so an enrolment took two TLS handshakes, and all the successful ones were the leader's. A redirect would keep both costs. Each replica now takes
the handshake itself, and gets ids from the leader for all who arrived during the last commit, in one entry. The entry has the token's hash, so a follower that is behind cannot honour a replaced token.

On three cores that also ran the generator and other work, where the compiler never finished warming up:

| | Handshakes each | A second | Control's CPU each |
|---|--:|--:|--:|
| Before, seconds 12 to 25 | 2.0 | 32 | 59 ms |
| After, seconds 15 to 30 | 1.0 | 55 | 36 ms |
| After, seconds 45 to 90 | 1.0 | 79 to 89 | 22 ms |

Six quieter cores had given 238 a second and 15 ms before the change, so these show the ratio and little else. The aim of 2,000 a second is not shown.

## Revocation

One entry takes any number of ids, so a file is revoked whole or not at all. 100,000 took 8.5 s, where one command each would have taken days.

Every change used to send every server the whole list. Differences between versions would need history on each server. Pieces of a fixed length all shift when one id is taken out.
So a piece ends where an id's hash says so. With 100,000 revoked, one more costs a server about 27 KB, head included, in place of 330.
Control still offers the settings in one part: a server of 0.4.0 that read only the first piece would let every revoked home in.

Ids outside the first ledger groups have 16 digits, and spreadsheets keep 15. Serials are dense, so a rounded id can be another box's. A file in which all long ids end in 0 is refused.

## Homes that were off through a change of keys

| Option | Verdict |
|---|---|
| Exchange any key that was not retired as stolen | Any server's old disk would then readmit its finder as any home, which is what routine rotation is there to prevent. |
| A secret for each home, kept by control | 14M entries in a snapshot that is 204 KB today. |
| A pass signed with the directory key | A signature for each enrolment, where only control needs to check it. |
| **The old key and an HMAC of the id under the directory key** | Chosen. No state, and only control can make it. |

The price: a home that has not run since 0.4.0, or that was off through a change of both the directory key and the master key, has no valid pass.
Routine retirement is a new command, so that 0.4.0's log, whose `--retire` promised to shut thieves out, replays to keys that readmit nobody.
