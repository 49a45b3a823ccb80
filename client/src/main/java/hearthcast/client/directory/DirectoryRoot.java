package hearthcast.client.directory;

import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.cluster.Trust;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.protocol.auth.Keyring;
import java.net.URI;
import java.security.PrivateKey;
import java.util.HexFormat;
import java.util.List;

/**
 * What control signs for homes. It has the same small size for any cluster, since all else is named by hash.
 *
 * @param servers the SHA-256 of the JSON of the {@link Whereabouts}
 * @param revoked the same for the {@link LatelyRevoked}
 * @param titles the top hash of the {@link TitleTree}
 * @param editions how many that has
 * @param rankedBelow titles from this id on are newer than any that had viewers yesterday
 * @param earlierEpochs how many before {@code keyEpoch} are still accepted; all, if an earlier release signed it
 */
record DirectoryRoot(
        long version,
        int keyEpoch,
        int keyChangeOverS,
        int leftOutPpm,
        String servers,
        String revoked,
        byte[] titles,
        int editions,
        int rankedBelow,
        int earlierEpochs) {
    /** No {@link Head} begins with this byte, so neither can pass for the other. */
    private static final int FORMAT = 2;

    /** As in the {@link Head}. */
    record Whereabouts(ServerLayout layout, List<List<URI>> sources, List<URI> controls) {
        static byte[] jsonOf(Head head) {
            return Json.MAPPER.writeValueAsBytes(new Whereabouts(head.topology(), head.sources(), head.controls()));
        }
    }

    /** @param digest changes with the set of all revoked homes */
    record LatelyRevoked(List<Long> homes, long digest) {
        static byte[] jsonOf(Head head, long digest) {
            return Json.MAPPER.writeValueAsBytes(new LatelyRevoked(head.revoked(), digest));
        }
    }

    static DirectoryRoot of(Head head, long revokedDigest, TitleTree tree, int rankedBelow, int earlierEpochs) {
        return new DirectoryRoot(
                head.version(),
                head.keyEpoch(),
                head.keyChangeOverS(),
                head.leftOutPpm(),
                Sha256.hex(Whereabouts.jsonOf(head)),
                Sha256.hex(LatelyRevoked.jsonOf(head, revokedDigest)),
                tree.hash,
                tree.held,
                rankedBelow,
                earlierEpochs);
    }

    byte[] sign(PrivateKey key) {
        Packer out = new Packer()
                .number(FORMAT)
                .number(version)
                .number(keyEpoch)
                .number(keyChangeOverS)
                .number(leftOutPpm)
                .sized(HexFormat.of().parseHex(servers))
                .sized(HexFormat.of().parseHex(revoked))
                .raw(titles)
                .number(editions)
                .number(rankedBelow)
                .number(earlierEpochs);
        return Signatures.sign(out.toBytes(), key);
    }

    static DirectoryRoot verify(byte[] signed, Trust trust) throws Rejected {
        return unpack(Signatures.verify(signed, trust));
    }

    static DirectoryRoot unpack(byte[] content) throws Rejected {
        Unpacker in = new Unpacker(content);
        if (in.number() != FORMAT) {
            throw new Rejected("its format is newer than this program");
        }
        return new DirectoryRoot(
                in.number(),
                in.integer(),
                in.integer(),
                in.integer(),
                HexFormat.of().formatHex(in.sized()),
                HexFormat.of().formatHex(in.sized()),
                in.raw(TitleTree.HASH_BYTES),
                in.integer(),
                in.integer(),
                in.hasMore() ? in.integer() : Keyring.EPOCHS);
    }
}
