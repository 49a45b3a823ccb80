package hearthcast.client.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.io.Sha256;
import hearthcast.common.tls.Tls;
import java.security.PrivateKey;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The public keys that a node accepts: those that {@code init} made, and then each {@link Rotation} in turn. Immutable. */
public final class Trust {
    private static final Base64.Encoder ENCODER = Base64.getEncoder();
    private static final Base64.Decoder DECODER = Base64.getDecoder();

    /** A public key, with its place among all of its kind that the cluster has had. */
    public record Numbered(int number, String base64) {
        public byte[] bytes() {
            return DECODER.decode(base64);
        }
    }

    /** The accepted keys are oldest first. */
    private record Ring(List<Numbered> accepted, Numbered inUse, List<Numbered> retired) {}

    private final Map<KeyKind, Ring> rings;
    private final List<Rotation> rotations;

    /** Covers the cluster's id and every rotation so far, so that a step fits in one place only. */
    private final String history;

    private Trust(Map<KeyKind, Ring> rings, List<Rotation> rotations, String history) {
        this.rings = rings;
        this.rotations = rotations;
        this.history = history;
    }

    static Trust initial(UUID cluster, Map<KeyKind, byte[]> keys) {
        Map<KeyKind, Ring> rings = new EnumMap<>(KeyKind.class);
        keys.forEach((kind, key) -> {
            Numbered first = checked(kind, new Numbered(0, ENCODER.encodeToString(key)));
            rings.put(kind, new Ring(List.of(first), first, List.of()));
        });
        return new Trust(rings, List.of(), cluster.toString());
    }

    public List<Rotation> rotations() {
        return rotations;
    }

    /** Oldest first. */
    public List<Numbered> accepted(KeyKind kind) {
        return ring(kind).accepted;
    }

    public List<Numbered> retired(KeyKind kind) {
        return ring(kind).retired;
    }

    public Numbered inUse(KeyKind kind) {
        return ring(kind).inUse;
    }

    List<byte[]> authorities() {
        return accepted(KeyKind.CERTIFICATE).stream().map(Numbered::bytes).toList();
    }

    public boolean isDirectorySignature(byte[] message, byte[] signature) {
        return accepted(KeyKind.DIRECTORY).reversed().stream()
                .anyMatch(key -> Ed25519.verify(Ed25519.publicKey(key.bytes()), message, signature));
    }

    /**
     * Takes the steps of a whole history that come after its own. One that is no longer changes nothing.
     *
     * @throws IllegalArgumentException if it is forged, or branches off from this one
     */
    public Trust following(List<Rotation> whole) {
        if (whole.size() <= rotations.size()) {
            return this;
        }
        Trust trust = this;
        for (Rotation rotation : whole.subList(rotations.size(), whole.size())) {
            trust = trust.after(rotation);
        }
        return trust;
    }

    /** The secrets are those of the keys in use. */
    public Trust then(KeyKind kind, Rotation.Step step, byte[] publicKey, PrivateKey directory, PrivateKey manifest) {
        String key = ENCODER.encodeToString(publicKey);
        byte[] statement = statement(kind, step, key);
        return after(new Rotation(
                kind,
                step,
                key,
                ENCODER.encodeToString(Ed25519.sign(directory, statement)),
                ENCODER.encodeToString(Ed25519.sign(manifest, statement))));
    }

    private Trust after(@Nullable Rotation rotation) {
        if (rotation == null) {
            throw new IllegalArgumentException("a rotation of keys is missing");
        }
        KeyKind kind = rotation.kind();
        byte[] statement = statement(kind, rotation.step(), rotation.publicKey());
        if (!isSigned(KeyKind.DIRECTORY, statement, rotation.byDirectoryKey())
                || !isSigned(KeyKind.MANIFEST, statement, rotation.byManifestKey())) {
            throw new IllegalArgumentException("this cluster's keys did not sign a rotation");
        }
        Ring was = ring(kind);
        Numbered newest = was.accepted.getLast();
        Map<KeyKind, Ring> next = new EnumMap<>(rings);
        next.put(
                kind,
                switch (rotation.step()) {
                    case ADD ->
                        new Ring(
                                appended(
                                        was.accepted,
                                        checked(kind, new Numbered(newest.number + 1, rotation.publicKey()))),
                                was.inUse,
                                was.retired);
                    case USE -> new Ring(was.accepted, newest, was.retired);
                    case RETIRE ->
                        new Ring(
                                List.of(was.inUse),
                                was.inUse,
                                Stream.concat(was.retired.stream(), was.accepted.stream())
                                        .filter(key -> !key.equals(was.inUse))
                                        .toList());
                });
        return new Trust(next, appended(rotations, rotation), Sha256.hex(statement));
    }

    /** No directory or manifest starts with these words, so a signature of one is never that of another. */
    private byte[] statement(KeyKind kind, Rotation.Step step, String publicKey) {
        return String.join(" ", "hearthcast rotation", history, kind.name(), step.name(), publicKey)
                .getBytes(UTF_8);
    }

    private boolean isSigned(KeyKind signer, byte[] statement, String signature) {
        return Ed25519.verify(Ed25519.publicKey(inUse(signer).bytes()), statement, DECODER.decode(signature));
    }

    private Ring ring(KeyKind kind) {
        return Objects.requireNonNull(rings.get(kind));
    }

    private static Numbered checked(KeyKind kind, Numbered key) {
        var _ = kind == KeyKind.CERTIFICATE ? Tls.certificate(key.bytes()) : Ed25519.publicKey(key.bytes());
        return key;
    }

    private static <T> List<T> appended(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
