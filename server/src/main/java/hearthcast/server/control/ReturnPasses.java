package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.enrolment.Papers;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A home's second secret, which it must show beside a retired key. Any server's old disk has the retired master keys, and so every
 * home's old key. A pass is made with the directory key, which only control has, and outlasts it through {@link SealedPassKeys}. Thread-safe.
 */
final class ReturnPasses {
    private static final String ALGORITHM = "HmacSHA256";

    private final ClusterDir cluster;
    private final Map<Trust.Numbered, SecretKey> secrets = new ConcurrentHashMap<>();

    ReturnPasses(ClusterDir cluster) {
        this.cluster = cluster;
    }

    /** Empty if this replica has yet to be given a new directory key. The home then asks again later. */
    String issue(long home) {
        Trust.Numbered key = cluster.trust().now().inUse(KeyKind.DIRECTORY);
        SecretKey secret = held(key);
        return secret == null ? "" : pass(home, key, secret);
    }

    /**
     * Whether the pass vouches for this home's key of that epoch.
     *
     * @throws IOException if this replica cannot tell
     */
    boolean accepts(Papers shown, AdmissionKeys keys) throws IOException {
        Trust trust = cluster.trust().now();
        List<Trust.Numbered> accepted = trust.accepted(KeyKind.DIRECTORY);
        Map<Integer, SecretKey> held = new HashMap<>();
        accepted.forEach(key -> held.computeIfAbsent(key.number(), _ -> held(key)));
        Map<Integer, SecretKey> all = SealedPassKeys.open(held, trust, keys, shown.epoch());
        for (Trust.Numbered key : Stream.concat(accepted.stream(), trust.retired(KeyKind.DIRECTORY).stream())
                .toList()) {
            SecretKey secret = all.get(key.number());
            if (secret != null && shown.pass().startsWith(Papers.passPrefix(shown.id(), key))) {
                return MessageDigest.isEqual(
                        shown.pass().getBytes(UTF_8),
                        pass(shown.id(), key, secret).getBytes(UTF_8));
            }
        }
        if (held.size() < accepted.size() && !shown.pass().isEmpty()) {
            throw new IOException("this control replica lacks a directory key");
        }
        return false;
    }

    private @Nullable SecretKey held(Trust.Numbered key) {
        try {
            return secrets.computeIfAbsent(key, _ -> secret(cluster, key));
        } catch (BadInput notCopiedYet) {
            return null;
        }
    }

    private static String pass(long home, Trust.Numbered key, SecretKey secret) {
        String prefix = Papers.passPrefix(home, key);
        return prefix + HexFormat.of().formatHex(mac(secret, "hearthcast return " + prefix));
    }

    static byte[] mac(SecretKey secret, String text) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(secret);
            return mac.doFinal(text.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static SecretKey secret(ClusterDir cluster, Trust.Numbered key) {
        return new SecretKeySpec(Signer.seedOf(cluster.keys().signingKey(KeyKind.DIRECTORY, key)), ALGORITHM);
    }
}
