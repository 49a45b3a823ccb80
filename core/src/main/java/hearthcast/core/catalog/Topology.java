package hearthcast.core.catalog;

import java.util.List;

/**
 * The datagram addresses of all servers. Regions and ledger groups are numbered by their place in these lists.
 *
 * @param origins each serves segments over TCP on the same address and port
 * @param ledgerGroups the replicas of each group
 * @param peerUpload false when the operator has switched uploads from boxes off
 */
public record Topology(List<Region> regions, List<Long> origins, List<List<Long>> ledgerGroups, boolean peerUpload) {}
