# A token for each device

**Problem.** One address enrolled 1,000 homes in 31 s. A revoked owner could enrol again, a reset box lost its history, and finance had no subscriber for a box.

## Where an id's account is kept

Only the last was built; the sizes are arithmetic.

| Option | For | Against |
|---|---|---|
| In control | Any folder can export | 420 MB in a JSON snapshot at 14M. Homes that enrolled after a backup carry on through a restore, and would earn for nobody. |
| In the ledger | Backed up with the credit | Enrolment would wait for the ledger, and reconciling would have a second kind of state. |
| **The id holds the token's number, and the cluster folder lists the numbers** | A restore loses nothing, and no server learns the list of subscribers. Control keeps 3 bytes a device. | `accounts/` must be kept, like `payouts/`. An export refuses without it. |

A device's serial is two marker bits, 30 for its number and 8 for the use. That takes the top quarter of the serials, so those that follow the calendar now last until 2050.
A token is revoked just if any of its ids is, so there is no second list to restore.

## Ending the first identity

Revoking it would have been one line, but the ledger would then drop the receipts that a box still holds under its former id, and `revoke --undo` would bring it back. An ended id goes into the same list, negated:
schedulers, origins and boxes shut it out, and the ledger does not. Only the last 25,000 stay, since the settings must fit one entry of the log. An earlier one works again until its key is retired, for the same account.

## The key

The directory key was the first idea, since control knows it. But tokens sit in devices for years: a routine rotation would void them, and accepting old keys would leave a thief of control able to forge them for good.
So tokens have a key that no server holds. A replica asks the leader before it refuses one, since a refusal stops the box. A million tokens took 69 s on three busy cores.

## The shared token

Each replica counts by itself, in memory, so a restart forgets. Counting in the log would be exact, but would put homes' addresses in control's backups. From one address, 300 of 390 tries enrolled; the others got 503, on which a box waits.
