package hearthcast.core.viewer;

import hearthcast.core.auth.Ticket;

/**
 * A lease as its holder knows it.
 *
 * @param shard who granted it, and so who hears how it went
 * @param expiresUs on the holder's clock, counted from when it sent the ask
 * @param bytesPerS the speed that the shard expects
 */
record Grant(Ticket ticket, long address, long shard, long expiresUs, float bytesPerS) {}
