package hearthcast.net.seal;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/** AES-GCM with a packet's number as the nonce and its clear part as associated data. One thread owns an instance. */
@SuppressWarnings("ByteBufferBackingArray") // All its buffers wrap whole arrays.
final class Gcm {
    static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
    private final Cipher cipher;

    Gcm() {
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    /** Puts the encrypted body after the packet's clear part, and returns the packet's length. */
    int seal(SecretKey key, int number, byte[] packet, int clearBytes, ByteBuffer body) {
        try {
            begin(Cipher.ENCRYPT_MODE, key, number, packet, clearBytes);
            return clearBytes + cipher.doFinal(body.array(), 0, body.position(), packet, clearBytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** False if the packet was not sealed under this key. */
    boolean open(SecretKey key, int number, ByteBuffer packet, int clearBytes, ByteBuffer body) {
        try {
            begin(Cipher.DECRYPT_MODE, key, number, packet.array(), clearBytes);
            body.clear().limit(cipher.doFinal(packet.array(), clearBytes, packet.limit() - clearBytes, body.array()));
            return true;
        } catch (AEADBadTagException forged) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private void begin(int mode, SecretKey key, int number, byte[] packet, int clearBytes)
            throws GeneralSecurityException {
        nonce.putInt(NONCE_BYTES - Integer.BYTES, number);
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
        cipher.updateAAD(packet, 0, clearBytes);
    }
}
