package hearthcast.client.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The {@code keys/} folder. A file is read when it is needed, so a host need hold only those of its own roles. */
public final class KeyFolder {
    private static final String AUTHORITIES = "authority.pem";

    /** The first certificate's key. A later one is in the same file as its certificate. */
    private static final String FIRST_SERVER_KEY = "server.key";

    private static final String CERTIFICATE = "CERTIFICATE";
    private static final String PRIVATE_KEY = "PRIVATE KEY";
    private static final int SECRET_BYTES = 32;

    interface Decoder<T> {
        T decode(String text) throws GeneralSecurityException, IOException;
    }

    private final Path path;

    KeyFolder(Path path) {
        this.path = path;
    }

    /**
     * Writes a new secret and returns its public half.
     *
     * @param secrets gives 32 secret bytes for a purpose
     */
    public byte[] make(UUID cluster, KeyKind kind, int number, Function<String, byte[]> secrets) throws IOException {
        if (kind != KeyKind.CERTIFICATE) {
            byte[] secret = secrets.apply(kind.name().toLowerCase(Locale.ROOT));
            write(kind.fileName(number), HexFormat.of().formatHex(secret));
            return Ed25519.publicHalf(secret);
        }
        try {
            Authority authority =
                    new Authority(cluster + (number == 0 ? "" : " " + number), secrets.apply("authority"));
            KeyPair server = Authority.keyPair(secrets.apply("server"));
            String certificate = toPem(CERTIFICATE, authority.certifyServer(server));
            String key = toPem(PRIVATE_KEY, server.getPrivate().getEncoded());
            if (number == 0) {
                write(FIRST_SERVER_KEY, key);
            }
            write(kind.fileName(number), number == 0 ? certificate : certificate + "\n" + key);
            return authority.certificate();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Lists the accepted authorities for other tools, and deletes the secrets of retired keys. */
    public void tidy(Trust trust) throws IOException {
        write(
                AUTHORITIES,
                trust.accepted(KeyKind.CERTIFICATE).stream()
                        .map(authority -> toPem(CERTIFICATE, authority.bytes()))
                        .collect(Collectors.joining("\n")));
        for (KeyKind kind : KeyKind.values()) {
            for (int number = 0; number < trust.accepted(kind).getFirst().number(); number++) {
                Files.deleteIfExists(file(kind, number));
                if (kind == KeyKind.CERTIFICATE) {
                    Files.deleteIfExists(path.resolve(FIRST_SERVER_KEY));
                }
            }
        }
    }

    public Path file(KeyKind kind, int number) {
        return path.resolve(kind.fileName(number));
    }

    /** Whether the secret of this key is here, and whole. */
    public boolean holds(KeyKind kind, Trust.Numbered key) {
        try {
            var _ = kind == KeyKind.CERTIFICATE ? tls(key, List.of(key.bytes())) : signingKey(kind, key);
            return true;
        } catch (BadInput missing) {
            return false;
        }
    }

    public PrivateKey signingKey(KeyKind kind, Trust.Numbered key) {
        return read(kind.fileName(key.number()), text -> {
            if (!Arrays.equals(Ed25519.publicHalf(secret(text)), key.bytes())) {
                throw new IllegalArgumentException("another key");
            }
            return Ed25519.privateKey(secret(text));
        });
    }

    /** The key in use or, on a host that has not been given it yet, an earlier one that is still accepted. */
    Trust.Numbered bestHeld(KeyKind kind, Trust trust) {
        Trust.Numbered inUse = trust.inUse(kind);
        List<Trust.Numbered> accepted = trust.accepted(kind);
        return accepted.size() == 1
                ? inUse
                : accepted.reversed().stream()
                        .filter(key -> key.number() <= inUse.number() && holds(kind, key))
                        .findFirst()
                        .orElse(inUse);
    }

    /** Shows the certificate that this authority gave. */
    Tls tls(Trust.Numbered issuer, List<byte[]> authorities) {
        String name = KeyKind.CERTIFICATE.fileName(issuer.number());
        byte[] key = read(issuer.number() == 0 ? FIRST_SERVER_KEY : name, text -> fromPem(PRIVATE_KEY, text));
        return read(name, text -> {
            byte[] certificate = fromPem(CERTIFICATE, text);
            Tls.certificate(certificate).verify(Tls.certificate(issuer.bytes()).getPublicKey());
            return Tls.member(authorities, certificate, key);
        });
    }

    void write(String name, String text) throws IOException {
        DurableFiles.write(path.resolve(name), (text + "\n").getBytes(UTF_8));
    }

    <T> T read(String name, Decoder<T> decoder) {
        Path file = path.resolve(name);
        try {
            return decoder.decode(Files.readString(file).strip());
        } catch (NoSuchFileException e) {
            throw new BadInput(
                    file + " is missing: copy it from the folder in which `init` or `rotate-keys` made it", e);
        } catch (IOException e) {
            throw new BadInput("cannot read " + file + ": " + e, e);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new BadInput(file + " is damaged, or is another cluster's", e);
        }
    }

    public static byte[] randomSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return secret;
    }

    static byte[] secret(String hex) {
        if (hex.length() != 2 * SECRET_BYTES) {
            throw new IllegalArgumentException("wrong length");
        }
        return HexFormat.of().parseHex(hex);
    }

    private static String toPem(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return String.join("\n", List.of("-----BEGIN " + label + "-----", body, "-----END " + label + "-----"));
    }

    private static byte[] fromPem(String label, String text) {
        Matcher block =
                Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END").matcher(text);
        if (!block.find()) {
            throw new IllegalArgumentException("no " + label);
        }
        return Base64.getMimeDecoder().decode(block.group(1));
    }
}
