package hearthcast.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Keyring;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A cluster's configuration and keys. Each key is read when it is first needed, so that a host need hold only those of
 * its own roles.
 */
public final class ClusterDir {
    private static final String SPEC = "cluster.toml";
    private static final String JOIN = "join.json";
    private static final String DATA = "data";
    private static final String PAYOUTS = "payouts";
    private static final String KEYS = "keys";
    private static final String AUTHORITY = "authority.pem";
    private static final String SERVER_CERTIFICATE = "server.pem";
    private static final String SERVER_KEY = "server.key";
    private static final String MASTER_KEY = "master.key";
    private static final String DIRECTORY_KEY = "directory.key";
    private static final String MANIFEST_KEY = "manifest.key";
    private static final String ADMIN_TOKEN = "admin.token";
    private static final String ADMIN_HASH = "admin.sha256";
    private static final int SECRET_BYTES = 32;

    private interface Decoder<T> {
        T decode(String text) throws GeneralSecurityException, IOException;
    }

    private final Path path;
    private final ClusterSpec spec;
    private final JoinFile join;

    private ClusterDir(Path path) {
        this.path = path;
        this.spec = ClusterFile.read(path.resolve(SPEC));
        this.join = JoinFile.read(path.resolve(JOIN));
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(JOIN));
    }

    public static ClusterDir open(Path path) {
        if (Files.isDirectory(path) && !Files.isExecutable(path)) {
            throw new BadInput(path + ": permission denied");
        }
        if (!exists(path)) {
            throw new BadInput(path + " is not a cluster folder: it has no " + JOIN + "; `hearthcast init` makes one");
        }
        return new ClusterDir(path);
    }

    public static String randomToken() {
        return HexFormat.of().formatHex(randomSecret());
    }

    public static Key randomKey() {
        return key(randomSecret());
    }

    public Path path() {
        return path;
    }

    /** As the file was when this was opened. Control holds the version in force. */
    public ClusterSpec spec() {
        return spec;
    }

    public Path specFile() {
        return path.resolve(SPEC);
    }

    public Path dataDir(Server server) {
        return dataDir(path, server);
    }

    public Path payoutsDir() {
        return path.resolve(PAYOUTS);
    }

    public Path joinFile() {
        return path.resolve(JOIN);
    }

    public JoinFile join() {
        return join;
    }

    public UUID clusterId() {
        return join.cluster();
    }

    /** A server's side of mutual TLS. */
    public Tls tls() {
        byte[] key = read(SERVER_KEY, ClusterDir::fromPem);
        return read(SERVER_CERTIFICATE, text -> Tls.member(join.authority(), fromPem(text), key));
    }

    public String adminToken() {
        return read(ADMIN_TOKEN, text -> text);
    }

    public String adminTokenHash() {
        return read(ADMIN_HASH, text -> text);
    }

    public PrivateKey manifestSigningKey() {
        return read(MANIFEST_KEY, text -> Ed25519.privateKey(secret(text)));
    }

    public PrivateKey directorySigningKey() {
        return read(DIRECTORY_KEY, text -> Ed25519.privateKey(secret(text)));
    }

    /** The master key of epoch 0. Later ones are known only to control and the servers' caches. */
    public Key initialMasterKey() {
        return read(MASTER_KEY, text -> key(secret(text)));
    }

    public Keyring initialKeyring() {
        return new Keyring(Map.of(0, initialMasterKey()), 0, Set.of());
    }

    /** The join file goes last: until it is there the folder is not a cluster. */
    static ClusterDir create(
            Path path, String toml, Function<String, byte[]> secrets, BiConsumer<Server, Path> createReplica) {
        ClusterSpec spec = ClusterFile.parse(SPEC, toml);
        if (Stream.of(JOIN, KEYS, DATA, PAYOUTS).map(path::resolve).anyMatch(Files::exists)) {
            throw new BadInput(path + " already has a cluster's keys or data, and init never replaces those");
        }
        try {
            UUID id = UUID.nameUUIDFromBytes(secrets.apply("id"));
            Authority authority = new Authority(id, secrets.apply("authority"));
            KeyPair server = Authority.keyPair(secrets.apply("server"));
            byte[] certificate = authority.certificate();
            byte[] directory = secrets.apply("directory");
            byte[] manifest = secrets.apply("manifest");
            HexFormat hex = HexFormat.of();
            String adminToken = hex.formatHex(secrets.apply("admin"));
            DurableFiles.write(path.resolve(SPEC), toml.getBytes(UTF_8));
            write(path, AUTHORITY, toPem("CERTIFICATE", certificate));
            write(path, SERVER_CERTIFICATE, toPem("CERTIFICATE", authority.certifyServer(server)));
            write(path, SERVER_KEY, toPem("PRIVATE KEY", server.getPrivate().getEncoded()));
            write(path, MASTER_KEY, hex.formatHex(secrets.apply("master")));
            write(path, DIRECTORY_KEY, hex.formatHex(directory));
            write(path, MANIFEST_KEY, hex.formatHex(manifest));
            write(path, ADMIN_TOKEN, adminToken);
            write(path, ADMIN_HASH, Sha256.ofToken(adminToken));
            for (Server each : spec.servers()) {
                if (each.role().isReplicated()) {
                    createReplica.accept(each, dataDir(path, each));
                }
            }
            new JoinFile(
                            JoinFile.FORMAT,
                            id,
                            certificate,
                            Ed25519.publicHalf(directory),
                            Ed25519.publicHalf(manifest),
                            hex.formatHex(secrets.apply("enrolment")),
                            JoinFile.uris("https", spec.controls()),
                            JoinFile.directories(spec),
                            spec.regionNames())
                    .write(path.resolve(JOIN));
        } catch (IOException e) {
            throw new BadInput("cannot write the cluster folder " + path + ": " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new ClusterDir(path);
    }

    private static Path dataDir(Path path, Server server) {
        return path.resolve(DATA).resolve(server.name());
    }

    private static void write(Path path, String name, String text) throws IOException {
        DurableFiles.write(path.resolve(KEYS).resolve(name), (text + "\n").getBytes(UTF_8));
    }

    private <T> T read(String name, Decoder<T> decoder) {
        Path file = path.resolve(KEYS).resolve(name);
        try {
            return decoder.decode(Files.readString(file).strip());
        } catch (NoSuchFileException e) {
            throw new BadInput(file + " is missing: copy it from the folder that `hearthcast init` made", e);
        } catch (IOException e) {
            throw new BadInput("cannot read " + file + ": " + e, e);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new BadInput(file + " is damaged", e);
        }
    }

    static byte[] randomSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return secret;
    }

    private static byte[] secret(String hex) {
        if (hex.length() != 2 * SECRET_BYTES) {
            throw new IllegalArgumentException("wrong length");
        }
        return HexFormat.of().parseHex(hex);
    }

    private static Key key(byte[] secret) {
        ByteBuffer words = ByteBuffer.wrap(secret);
        return new Key(words.getLong(), words.getLong());
    }

    private static String toPem(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return String.join("\n", List.of("-----BEGIN " + label + "-----", body, "-----END " + label + "-----"));
    }

    private static byte[] fromPem(String text) {
        return Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", ""));
    }
}
