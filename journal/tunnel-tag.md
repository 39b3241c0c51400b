# The tunnel's authentication tag

This was the design up to 0.3.0. [Encryption](tunnel-encryption.md) replaced it, and `tag_bench` went with it.

## Problem

Every tunnel datagram needs a real MAC over header and payload, once to send and once to receive. At 12 Mpps a packet
has 83 ns in all. A switch restarts with no memory of what it sent, and one key serves 2,000 senders, so any scheme whose
security rests on a unique nonce (GMAC, Poly1305) needs per-sender keys or nonce state, and 8 to 12 more header bytes.
I ruled those out without measuring them.

## Options

`tag_bench`, ns per message, range of three runs on a heavily loaded 32-vCPU EPYC VM (load average above 100, so compare
the rows and ignore the absolute values). 112 and 1,448 bytes are what the tag covers for 64- and 1,400-byte packets.

| MAC | 112 bytes | 1,448 bytes |
| --- | --- | --- |
| HMAC-SHA-256, OpenSSL `EVP_MAC` | 406-423 | 1,508-1,538 |
| AES-CMAC, OpenSSL `EVP_MAC` | 375-393 | 2,336-2,469 |
| SipHash-2-4, OpenSSL `EVP_MAC` | 129-139 | 705-780 |
| PMAC on OpenSSL's AES-ECB, one message a call | 62-65 | 354-357 |
| the same, 64 a call | 38-40 | 325-331 |
| PMAC on AES-NI, one a call | 34-38 | 273-299 |
| the same, 64 a call | 23-25 | 252-269 |
| PMAC on 512-bit VAES, one a call | 32-33 | 112-127 |
| the same, 64 a call | 13-14 | 88-91 |

The OpenSSL MAC rows include its per-call overhead, which a hand-written SipHash would not have. The long messages show
the part that would stay: SipHash and CMAC are serial chains, and PMAC's blocks are independent.

## Choice

PMAC-AES-128, cut to 64 bits. It is deterministic, it has published test vectors, and it needs nothing but AES, so the
portable fallback is OpenSSL's block cipher and gives the same tag. A forger has to try online, 2^-64 per datagram.

Wrong guess: I expected VAES alone to give most of the gain. On short messages it gave almost none (34 to 32 ns), because
the time is the latency of two encryptions in series. The gain came from batching, which runs the final encryptions four to
an instruction (32 to 13 ns). Signing in a batch also reads bytes that have left the store buffer.

## Layout

The tag comes first in the option so that the covered bytes are one contiguous range of a read-only buffer. That leaves
the 12 Geneve bytes before it uncovered. They are all constants or functions of covered bytes, once the VNI is repeated
inside the option, so the receiver recomputes and compares them. A test flips every bit of a datagram.

The sender's address is in the covered part too. Answers, lease requests and a migrated port's new location then do not
depend on the unauthenticated UDP source.

There is no replay window. A stamp states a fact that never expires, and the delivery gate judges a late datagram by the
receiver's own lease, so a replay can do no more than a duplicate in the network.
