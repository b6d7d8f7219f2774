// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// For tests only: anyone may mint. Each sample sells 300 of something through `mint(address)`, on a well-known library.

import {ERC1967Proxy} from "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol";
import {ERC1155} from "@openzeppelin/contracts/token/ERC1155/ERC1155.sol";
import {ERC1155Supply} from "@openzeppelin/contracts/token/ERC1155/extensions/ERC1155Supply.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Capped} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Capped.sol";
import {ERC721} from "@openzeppelin/contracts/token/ERC721/ERC721.sol";
import {ERC721Enumerable} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721Enumerable.sol";
import {ERC721Pausable} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721Pausable.sol";
import {ERC721URIStorage} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721URIStorage.sol";
import {ERC721Votes} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721Votes.sol";
import {ReentrancyGuard} from "@openzeppelin/contracts/utils/ReentrancyGuard.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Strings} from "@openzeppelin/contracts/utils/Strings.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";
import {ERC721A} from "erc721a/contracts/ERC721A.sol";
import {ERC721 as SoladyERC721} from "solady/src/tokens/ERC721.sol";

uint256 constant STOCK = 300;

abstract contract Numbered {
    uint256 private next;

    function draw() internal returns (uint256) {
        require(next < STOCK, "sold out");
        return next++;
    }
}

contract Plain721 is ERC721("S", "S"), Numbered {
    function mint(address to) external returns (uint256 id) {
        _safeMint(to, id = draw());
    }
}

contract Enumerable721 is ERC721Enumerable, Numbered {
    constructor() ERC721("S", "S") {}

    function mint(address to) external {
        _safeMint(to, draw());
    }

    function burn(uint256 id) external {
        _burn(id);
    }
}

contract Uri721 is ERC721URIStorage, Numbered {
    constructor() ERC721("S", "S") {}

    function mint(address to) external returns (uint256 id) {
        _safeMint(to, id = draw());
        _setTokenURI(id, "ipfs://a-name-that-is-longer-than-one-word-of-storage/ticket.json");
    }
}

contract Pausable721 is ERC721Pausable, ReentrancyGuard, Numbered {
    mapping(address => uint256) private ticketOf;

    event Sold(address buyer, uint256 id);

    constructor() ERC721("S", "S") {}

    function mint(address to) external nonReentrant returns (uint256 id) {
        require(balanceOf(to) < 2);
        _safeMint(to, id = draw());
        ticketOf[to] = id;
        emit Sold(to, id);
    }

    function pause() external {
        paused() ? _unpause() : _pause();
    }
}

contract Transient721 is ERC721("S", "S"), ReentrancyGuardTransient, Numbered {
    function mint(address to) external payable nonReentrant {
        _safeMint(to, draw());
    }
}

contract Proxied721 is ERC1967Proxy {
    constructor() ERC1967Proxy(address(new Plain721()), abi.encodeWithSignature("name()")) {}
}

contract Batch721A is ERC721A("S", "S") {
    function mint(address to) external {
        require(_totalMinted() + 3 <= 3 * STOCK);
        _safeMint(to, 3);
    }

    function burn(uint256 id) external {
        _burn(id);
    }
}

contract Supply1155 is ERC1155Supply {
    constructor() ERC1155("") {}

    function mint(address to) external {
        require(totalSupply(1) < STOCK);
        _mint(to, 1, 1, "");
    }

    function burn(uint256) external {
        _burn(msg.sender, 1, 1);
    }
}

contract Capped20 is ERC20Capped {
    constructor() ERC20("S", "S") ERC20Capped(10 * STOCK) {}

    function mint(address to) external {
        _mint(to, 10);
    }

    function burn(uint256) external {
        _burn(msg.sender, 10);
    }
}

contract Votes721 is ERC721Votes, Numbered {
    constructor() ERC721("S", "S") EIP712("S", "1") {}

    function mint(address to) external {
        _safeMint(to, draw());
    }
}

contract NamedById721 is ERC721URIStorage, Numbered {
    constructor() ERC721("S", "S") {}

    function mint(address to) external returns (uint256 id) {
        _safeMint(to, id = draw());
        _setTokenURI(id, Strings.toString(id));
    }
}

contract Packed721 is ERC721("S", "S") {
    address private owner = msg.sender;
    uint32 private next;

    function mint(address to) external {
        require(next < STOCK);
        _safeMint(to, next++);
    }
}

contract Solady721 is SoladyERC721, Numbered {
    function name() public pure override returns (string memory) {}

    function symbol() public pure override returns (string memory) {}

    function tokenURI(uint256) public pure override returns (string memory) {}

    function mint(address to) external {
        _safeMint(to, draw());
    }
}
