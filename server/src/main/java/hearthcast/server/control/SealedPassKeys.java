package hearthcast.server.control;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets control check the {@link ReturnPasses} of a directory key that has been replaced. The step that retires such a key carries its
 * secret, sealed with both its successor and the master key of the day. So only control can open it, and only while it keeps that master
 * key: until {@code --stolen}, or until no home from that time can return. It vouches for no later epoch.
 */
public final class SealedPassKeys {
    /** The first two are numbers of directory keys. */
    private record Seal(int key, int successor, int epoch, byte[] wrapped) {}

    private SealedPassKeys() {}

    /** What the step carries that retires every directory key but the one in use. */
    public static byte[] seal(ClusterDir cluster, AdmissionKeys keys) {
        Trust trust = cluster.trust().now();
        Trust.Numbered next = trust.inUse(KeyKind.DIRECTORY);
        List<Seal> seals = new ArrayList<>();
        try {
            Cipher cipher = cipher(
                    Cipher.WRAP_MODE,
                    ReturnPasses.secret(cluster, next),
                    Objects.requireNonNull(keys.masters().get(keys.epoch())));
            for (Trust.Numbered old : trust.accepted(KeyKind.DIRECTORY)) {
                if (!old.equals(next) && cluster.keys().holds(KeyKind.DIRECTORY, old)) {
                    seals.add(new Seal(
                            old.number(), next.number(), keys.epoch(), cipher.wrap(ReturnPasses.secret(cluster, old))));
                }
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return Json.MAPPER.writeValueAsBytes(seals);
    }

    /** Given the secrets of accepted directory keys, returns also those of the retired ones that vouch for this epoch. All are by number. */
    static Map<Integer, SecretKey> open(Map<Integer, SecretKey> accepted, Trust trust, AdmissionKeys keys, int epoch) {
        Map<Integer, Key> masters = new HashMap<>(keys.masters());
        keys.retired().forEach(key -> masters.putIfAbsent(key.epoch(), key.master()));
        Map<Integer, SecretKey> secrets = new HashMap<>(accepted);
        for (Seal seal : sealsOf(trust).reversed()) {
            SecretKey successor = secrets.get(seal.successor);
            Key master = masters.get(seal.epoch);
            if (successor == null
                    || master == null
                    || Math.floorMod(seal.epoch - epoch, Keyring.EPOCHS) >= Keyring.EPOCHS / 2) {
                continue;
            }
            try {
                secrets.put(seal.key, (SecretKey) cipher(Cipher.UNWRAP_MODE, successor, master)
                        .unwrap(seal.wrapped, successor.getAlgorithm(), Cipher.SECRET_KEY));
            } catch (InvalidKeyException _) {
                // The epochs' numbers have come round, and this is another master key.
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
        return secrets;
    }

    private static List<Seal> sealsOf(Trust trust) {
        return trust.rotations().stream()
                .filter(step -> step.kind() == KeyKind.DIRECTORY
                        && step.step() == Rotation.Step.RETIRE
                        && !step.publicKey().isEmpty())
                .flatMap(step -> Arrays.stream(
                        Json.MAPPER.readValue(Base64.getDecoder().decode(step.publicKey()), Seal[].class)))
                .toList();
    }

    private static Cipher cipher(int mode, SecretKey successor, Key master) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(
                        ReturnPasses.mac(successor, "hearthcast seal " + master.k0() + " " + master.k1()), "AES"));
        return cipher;
    }
}
