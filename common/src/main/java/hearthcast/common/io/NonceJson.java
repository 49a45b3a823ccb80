package hearthcast.common.io;

import hearthcast.core.catalog.Nonce;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** A nonce is hexadecimal text. A field that is left out is {@link Nonce#NONE}, which counts as empty. */
final class NonceJson {
    private static final class Writer extends ValueSerializer<Nonce> {
        @Override
        public void serialize(Nonce nonce, JsonGenerator out, SerializationContext context) {
            out.writeString(nonce.toString());
        }

        @Override
        public boolean isEmpty(SerializationContext context, Nonce nonce) {
            return nonce.isNone();
        }
    }

    private static final class Reader extends ValueDeserializer<Nonce> {
        @Override
        public Nonce deserialize(JsonParser in, DeserializationContext context) {
            String text = context.readValue(in, String.class);
            try {
                return Nonce.parse(text);
            } catch (IllegalArgumentException e) {
                throw context.weirdStringException(text, Nonce.class, e.getMessage());
            }
        }

        @Override
        public Nonce getAbsentValue(DeserializationContext context) {
            return Nonce.NONE;
        }
    }

    private NonceJson() {}

    static JacksonModule module() {
        return new SimpleModule().addSerializer(Nonce.class, new Writer()).addDeserializer(Nonce.class, new Reader());
    }
}
