package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Trust;
import hearthcast.client.enrolment.Papers;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.interfaces.EdECPrivateKey;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A home's second secret, which it must show beside a retired key. Any server's old disk has the retired master keys, and so every
 * home's old key. A pass is made with the directory key, which only control has, and is void once that is retired. Thread-safe.
 */
final class ReturnPasses {
    private static final String ALGORITHM = "HmacSHA256";

    private final ClusterDir cluster;
    private final Map<Trust.Numbered, SecretKeySpec> secrets = new ConcurrentHashMap<>();

    ReturnPasses(ClusterDir cluster) {
        this.cluster = cluster;
    }

    /** Empty if this replica has yet to be given a new directory key. The home then asks again later. */
    String issue(long home) {
        try {
            return pass(home, cluster.trust().now().inUse(KeyKind.DIRECTORY));
        } catch (IOException lacksKey) {
            return "";
        }
    }

    boolean accepts(long home, String shown) throws IOException {
        for (Trust.Numbered key : cluster.trust().now().accepted(KeyKind.DIRECTORY)) {
            if (shown.startsWith(Papers.passPrefix(home, key))) {
                return MessageDigest.isEqual(
                        shown.getBytes(UTF_8), pass(home, key).getBytes(UTF_8));
            }
        }
        return false;
    }

    private String pass(long home, Trust.Numbered key) throws IOException {
        String prefix = Papers.passPrefix(home, key);
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(secrets.computeIfAbsent(key, this::secret));
            return prefix + HexFormat.of().formatHex(mac.doFinal(("hearthcast return " + prefix).getBytes(UTF_8)));
        } catch (BadInput notCopiedYet) {
            throw new IOException(notCopiedYet.getMessage(), notCopiedYet);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private SecretKeySpec secret(Trust.Numbered key) {
        EdECPrivateKey signing = (EdECPrivateKey) cluster.keys().signingKey(KeyKind.DIRECTORY, key);
        return new SecretKeySpec(signing.getBytes().orElseThrow(), ALGORITHM);
    }
}
